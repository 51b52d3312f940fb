# A key with U+0000 stopped the example's PostgreSQL table

- **Found by** a model-run tester, who imported such a key.
- **Symptom.** `BalanceTable` failed on the same page every second, so no later change reached the table.
- **Cause.** PostgreSQL's `text` cannot hold U+0000, and a page is one transaction.
- **Fix.** The example writes it as `\0`, and a backslash as two, so distinct keys keep distinct rows. Dropping the character would let one key overwrite another's balance.
- **Cost.** In a table from before the fix, a key with a backslash gets a second row.
- **Test.** `BalanceTableTest`.
