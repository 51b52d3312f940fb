/** What a handler's step does to a key, without a stream, a lease or an outbox. */
@NullMarked
package dev.untaint.model.step;

import org.jspecify.annotations.NullMarked;
