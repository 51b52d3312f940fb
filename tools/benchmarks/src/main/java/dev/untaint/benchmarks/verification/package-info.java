/** Feeds a finished run to the oracle, and checks that the ledger balances. */
@NullMarked
package dev.untaint.benchmarks.verification;

import org.jspecify.annotations.NullMarked;
