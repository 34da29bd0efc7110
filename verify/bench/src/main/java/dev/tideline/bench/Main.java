package dev.tideline.bench;

import dev.tideline.bench.scale.ScaleCommand;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.OptionSpec;

@Command(
        name = "./tideline",
        subcommands = {BenchCommand.class, DemoCommand.class, ScaleCommand.class})
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        // Figures go into CSV and SVG, which take no decimal commas.
        Locale.setDefault(Locale.ROOT);
        CommandLine commands = new CommandLine(new Main()).setCaseInsensitiveEnumValuesAllowed(true);
        if (Arrays.stream(arguments).anyMatch(argument -> argument.startsWith("--targets"))) {
            Map<String, String> defaults = BenchCommand.defaultsForTargets();
            commands.setDefaultValueProvider(
                    argument -> argument instanceof OptionSpec option ? defaults.get(option.longestName()) : null);
        }
        System.exit(commands.execute(arguments));
    }
}
