# Shedding a home's clients

One ledger is as fast as its home, which also serves its share of the clients. PostgreSQL's protocol cannot redirect one, so the home must end connections and refuse logins, as in a drain.
That breaks a client that knows one host or does not try again. So `shed_rate` is off by default.

In one run of the customers case on 8 instances of two cores, it settled 73,000 a second, just after 55,000 without. The machine was not steady (491).
