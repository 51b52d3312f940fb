/** The admin API. Every log node accepts every call, and forwards it to the coordinator or to group leaders. */
@NullMarked
package dev.untaint.server.admin;

import org.jspecify.annotations.NullMarked;
