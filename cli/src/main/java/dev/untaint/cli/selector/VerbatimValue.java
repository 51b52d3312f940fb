package dev.untaint.cli.selector;

import java.util.Map;
import java.util.Stack;
import picocli.CommandLine.IParameterPreprocessor;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;

/** Lets an option take {@code --}, which picocli refuses as a value. An attacker can choose it as a principal. */
public final class VerbatimValue implements IParameterPreprocessor {
    @Override
    public boolean preprocess(Stack<String> arguments, CommandSpec command, ArgSpec option, Map<String, Object> info) {
        if (arguments.isEmpty() || !arguments.peek().equals("--")) {
            return false;
        }
        option.setValue(arguments.pop());
        return true;
    }
}
