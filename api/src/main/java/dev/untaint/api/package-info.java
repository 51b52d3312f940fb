/** What a service imports; start at {@link dev.untaint.api.Service}. */
@NullMarked
package dev.untaint.api;

import org.jspecify.annotations.NullMarked;
