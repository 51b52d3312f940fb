package dev.untaint.model.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a record that is stored with its own schema version, so that it can gain {@link Since} components inside data
 * that has none. Its encoding in schema version 3 must never start with a zero byte.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE)
public @interface SelfVersioned {}
