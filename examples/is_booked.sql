-- Tells a role that may not read the ledger whether a payment is booked. See docs/security.md.

CREATE FUNCTION is_booked(int, bigint, bigint, bigint, bigint) RETURNS boolean
LANGUAGE sql STABLE SECURITY DEFINER AS $$
    SELECT EXISTS (SELECT FROM public.transfers WHERE bank = $1 AND reference = $2 AND (payer, payee, amount) = ($3, $4, $5))
$$;
REVOKE EXECUTE ON FUNCTION is_booked FROM PUBLIC;
