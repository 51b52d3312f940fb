/** HTTP clients for the services and for the admin API. */
@NullMarked
package dev.untaint.client;

import org.jspecify.annotations.NullMarked;
