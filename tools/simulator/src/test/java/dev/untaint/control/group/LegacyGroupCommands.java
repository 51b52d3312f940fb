package dev.untaint.control.group;

/** Gives the package-private commands of a log group the content that they had in an earlier release. */
public final class LegacyGroupCommands {
    private LegacyGroupCommands() {}

    /** Returns {@code command} itself unless it is a {@link GroupCommand.FinishResumption}. */
    public static byte[] dropFirstIntactTransferId(byte[] command) {
        return GroupCommand.CODEC.decode(command) instanceof GroupCommand.FinishResumption
                ? GroupCommand.CODEC.encode(new GroupCommand.FinishResumption(0))
                : command;
    }
}
