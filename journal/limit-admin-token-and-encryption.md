# Offline guesses of the admin token, and unencrypted data

No promise is broken. `docs/operations/security.md` requires that the admin token "must be random, because anyone with a database token can test guesses offline". Sixteen random printable characters have over 100 bits, and `pagestore generate admin-token` creates
a random one. A node cannot tell a random token from a chosen one, and a longer minimum would stop running clusters at their upgrade without making a chosen token random.

The same page states that the admin token allows "everything", which includes the backups of a controller that has their credentials, and that "pagestore does not encrypt stored data".
