/** Which requests a repair or a containment marks. */
@NullMarked
package dev.untaint.model.selector;

import org.jspecify.annotations.NullMarked;
