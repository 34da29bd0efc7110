package dev.tideline.bench.scale;

import dev.tideline.bench.tally.Answers;
import java.nio.file.Path;
import java.util.Random;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "scale",
        mixinStandardHelpOptions = true,
        description = "The benchmark for many machines. bench/machine runs these steps.")
public final class ScaleCommand {
    @Command(
            mixinStandardHelpOptions = true,
            showDefaultValues = true,
            description = "Works out the answers beforehand, on one machine.")
    void answers(
            @Option(names = "--rows", required = true, description = "In each event table.") long rows,
            @Option(names = "--seed", defaultValue = "1", description = "For the data.") long seed,
            @Option(
                            names = "--rounds",
                            defaultValue = "200",
                            description = "Fresh parameters are drawn this often for each query.")
                    int rounds,
            @Parameters(paramLabel = "FILE") Path file)
            throws Exception {
        Answers.workOut(rows, seed, rounds, new Random()).write(file);
    }
}
