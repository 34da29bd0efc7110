package dev.tideline.bench.day;

import dev.tideline.bench.check.Digest;
import dev.tideline.bench.day.RequestResult.Outcome;
import dev.tideline.bench.oracle.Answer;
import dev.tideline.bench.oracle.Commit;
import dev.tideline.bench.oracle.DayData;
import dev.tideline.bench.oracle.DayQueries;
import dev.tideline.bench.oracle.Oracle;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** All that clients sent and got in one run. It is enough to check the answers later, on another machine. */
record DayRecord(
        long rows,
        long dataSeed,
        long querySeed,
        boolean onDisk,
        String setUp,
        List<DiskUse> diskUses,
        List<RequestResult> results) {
    /** Raise the number whenever a seed comes to mean other data or queries. */
    private static final String FORMAT = "working day 2";

    static DayRecord read(Path file) throws IOException {
        List<String> lines = Files.readAllLines(file);
        if (lines.isEmpty() || !lines.getFirst().startsWith(FORMAT + "\t")) {
            throw new IOException(file + " is not a record of this version of the working day.");
        }
        String[] header = lines.getFirst().split("\t", -1);
        return new DayRecord(
                Long.parseLong(header[1]),
                Long.parseLong(header[2]),
                Long.parseLong(header[3]),
                Boolean.parseBoolean(header[4]),
                header[5],
                lines.stream()
                        .filter(line -> line.startsWith(DiskUse.MARK))
                        .map(DiskUse::parse)
                        .toList(),
                lines.stream()
                        .skip(1)
                        .filter(line -> !line.startsWith(DiskUse.MARK))
                        .map(RequestResult::parse)
                        .toList());
    }

    void write(Path file) throws IOException {
        String header = "%s\t%d\t%d\t%d\t%s\t%s".formatted(FORMAT, rows, dataSeed, querySeed, onDisk, setUp);
        Files.write(
                file,
                Stream.of(
                                Stream.of(header),
                                diskUses.stream().map(DiskUse::toLine),
                                results.stream().map(RequestResult::toLine))
                        .flatMap(lines -> lines)
                        .toList());
    }

    /** One of so many stretches of the queries, counted from 0, with all the commits. */
    DayRecord part(int number, int outOf) {
        List<RequestResult> queries =
                results.stream().filter(result -> !result.request().isCommit()).toList();
        List<RequestResult> own =
                queries.subList(queries.size() * number / outOf, queries.size() * (number + 1) / outOf);
        return with(
                Stream.concat(results.stream().filter(result -> result.request().isCommit()), own.stream())
                        .toList());
    }

    /** The same, with every answer that no allowed snapshot gives marked as wrong. */
    DayRecord checked() {
        DayQueries queries = queries();
        boolean isFromKafka = new Sample(results).isFromKafka();
        List<Commit> commits = results.stream()
                .filter(result -> !isFromKafka || result.phase().equals(KafkaFeed.PHASE))
                .filter(result -> result.request().isCommit() && result.tries() > 0)
                .map(result -> new Commit(
                        result.request().number(),
                        result.request().rows(),
                        result.sent(),
                        result.reply().isEmpty() ? Commit.NEVER : result.ended()))
                .toList();
        Map<RequestResult, Answer> answers = results.stream()
                .filter(result -> !result.request().isCommit() && result.outcome() == Outcome.DONE)
                .collect(Collectors.toMap(
                        result -> result,
                        result -> new Answer(
                                result.request().query(queries),
                                Digest.parse(result.reply()),
                                result.sent(),
                                result.ended())));
        Set<Answer> wrong = new Oracle(queries.data(), commits).wrongAmong(List.copyOf(answers.values()));
        List<RequestResult> judged = results.stream()
                .map(result -> {
                    Answer answer = answers.get(result);
                    return answer != null && wrong.contains(answer)
                            ? result.asWrong(answer.query().sql())
                            : result;
                })
                .toList();
        return with(judged);
    }

    DayQueries queries() {
        return new DayQueries(new DayData(rows, dataSeed, onDisk), querySeed);
    }

    private DayRecord with(List<RequestResult> others) {
        return new DayRecord(rows, dataSeed, querySeed, onDisk, setUp, diskUses, others);
    }
}
