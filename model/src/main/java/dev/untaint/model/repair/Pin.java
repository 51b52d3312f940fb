package dev.untaint.model.repair;

/** A field that keeps its original writes in every repair, on all keys of a service. */
public record Pin(String service, String field) {}
