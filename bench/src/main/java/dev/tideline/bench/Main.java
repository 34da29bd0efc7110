package dev.tideline.bench;

import picocli.CommandLine;
import picocli.CommandLine.Command;

@Command(
        name = "./tideline",
        subcommands = {BenchCommand.class, DemoCommand.class})
public final class Main {
    private Main() {}

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new Main()).execute(arguments));
    }
}
