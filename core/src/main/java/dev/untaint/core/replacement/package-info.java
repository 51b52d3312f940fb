/** Which spare node replaces which replica of a log group, and when. */
@NullMarked
package dev.untaint.core.replacement;

import org.jspecify.annotations.NullMarked;
