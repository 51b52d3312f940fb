/** The values that describe a repair: selectors, closures and compensations. */
@NullMarked
package dev.untaint.model.repair;

import org.jspecify.annotations.NullMarked;
