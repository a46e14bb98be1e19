# A stranger could test the administrator's password offline

**How it showed.** An independent review confirmed a guess from the salts of two logins that were never finished. The salts also
told who exists.

**Cause.** An unknown user's salt was made from the administrator's server key, whose own salt is shown to anyone, and differed
between instances.

**Fix.** Both salts come from a key that is derived from the cluster key, and from no password.

**Test.** `hostile::a_salt_tells_nothing_of_the_password_or_of_who_exists`.

**Cost.** The administrator keeps the salt when the password changes. These salts change with the cluster key, and those of roles
do not.
