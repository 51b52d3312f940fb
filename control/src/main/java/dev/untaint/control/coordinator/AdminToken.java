package dev.untaint.control.coordinator;

/** A named credential of the admin API. Only the SHA-256 of its secret is stored, in hexadecimal. */
public record AdminToken(String name, Role role, String secretHash, String createdBy, long createdMillis) {
    /** A viewer only reads. */
    public enum Role {
        VIEWER,
        OPERATOR
    }
}
