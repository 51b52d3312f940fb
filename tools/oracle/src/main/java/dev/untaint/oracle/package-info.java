/** A verifier of repairs that shares no code with the tracer; {@link dev.untaint.oracle.Oracle} is its entry point. */
@NullMarked
package dev.untaint.oracle;

import org.jspecify.annotations.NullMarked;
