package dev.tideline.bench.scale;

import dev.tideline.bench.tally.ExpectedAnswers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "scale",
        mixinStandardHelpOptions = true,
        description = "The benchmark for many machines. verify/bench/machine runs these steps.")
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
        ExpectedAnswers.workOut(rows, seed, rounds, new Random()).write(file);
    }

    @Command(
            mixinStandardHelpOptions = true,
            description = "Generates one machine's share, and loads it through that machine's node.")
    void share(
            @Option(names = "--hosts", required = true, split = ",") List<String> hosts,
            @Option(names = "--answers", required = true) Path answers,
            @Option(names = "--index", required = true) int index)
            throws Exception {
        new Loads(new Machines(hosts), ExpectedAnswers.read(answers).workload()).loadShare(index);
    }

    @Command(
            mixinStandardHelpOptions = true,
            showDefaultValues = true,
            description = "Runs phases from the client machine.")
    void drive(
            @Option(names = "--hosts", required = true, split = ",") List<String> hosts,
            @Option(names = "--answers", required = true) Path answers,
            @Option(names = "--out", required = true, description = "The folder for the records.") Path out,
            @Option(names = "--per-kind", defaultValue = "200") int perKind,
            @Option(names = "--seconds", defaultValue = "240", description = "The most that each phase may take.")
                    int seconds,
            @Option(names = "--clients", defaultValue = "400", description = "Of a throng.") int clients,
            @Parameters(paramLabel = "PHASE", arity = "1..*", description = "${COMPLETION-CANDIDATES}")
                    List<Phase> phases)
            throws Exception {
        ScaleDriver scaleDriver = new ScaleDriver(
                new Machines(hosts), ExpectedAnswers.read(answers), new RunRecords(out), perKind, seconds, clients);
        for (Phase phase : phases) {
            scaleDriver.run(phase);
        }
    }

    @Command(
            mixinStandardHelpOptions = true,
            description = "Merges the records of clusters of several sizes into tables and curves.")
    void report(
            @Option(names = "--out", required = true) Path out,
            @Option(
                            names = "--disk-cap",
                            defaultValue = "20",
                            description = "The MiB/s that disks were held to in the disk phases.")
                    double diskCap,
            @Parameters(paramLabel = "RECORDS", arity = "1..*") List<Path> folders)
            throws Exception {
        System.out.println(
                new ScaleReport(folders.stream().map(RunRecords::new).toList(), diskCap, Files.createDirectories(out))
                        .write());
    }
}
