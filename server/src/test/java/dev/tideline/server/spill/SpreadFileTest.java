package dev.tideline.server.spill;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tideline.columns.Cancellation;
import dev.tideline.columns.MemoryBudget;
import dev.tideline.columns.SpillFile;
import dev.tideline.columns.SqlException;
import dev.tideline.columns.SqlState;
import dev.tideline.columns.spill.Spill;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 0 spills, and three others lend it their disks. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SpreadFileTest implements SpreadFile.Disks {
    private static final int MEGABYTE = 1 << 20;
    private static final long SECOND = 1_000_000_000;

    private final List<Disk> disks = Stream.generate(Disk::new).limit(4).toList();
    private final List<DiskLender> lenders = new ArrayList<>(
            disks.stream().map(disk -> new DiskLender(disk::newFile)).toList());
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<byte[]> written = new ArrayList<>();
    private final List<Spill.Block> blocks = new ArrayList<>();
    private final Set<Integer> shunned = new HashSet<>();
    private final Set<Integer> slow = new HashSet<>();
    private final AtomicLong unsaved = new AtomicLong();
    private long files;
    private long now;
    private boolean readsHang;

    /** If not null, every write to a lender but a file's first waits for this. */
    private CompletableFuture<Void> late;

    @Test
    void aFileMayBeLargerThanAnyDisk() throws IOException {
        try (Spill spill = spill(1)) {
            write(spill, 14 * MEGABYTE);

            assertAllIsRead(spill);
        }
        assertThat(disks).allMatch(disk -> disk.files.isEmpty());
    }

    @Test
    void lendersKeepAboutHalfOfTheirRoom() {
        assertThatThrownBy(() -> write(spill(1), 32 * MEGABYTE)).hasMessage("the disk is full");

        assertThat(disks.subList(1, 4)).allMatch(disk -> disk.roomBytes() >= 3 * MEGABYTE);
    }

    @Test
    void thatHalfIsForAllBorrowersTogetherAndComesBack() throws IOException {
        DiskLender lender = lenders.get(1);
        byte[] bytes = new byte[MEGABYTE];
        for (int borrower = 0; borrower < 3; borrower++) {
            lender.serve(borrower, new LoanRequest.Append(1, 0, bytes));
        }

        assertThatThrownBy(() -> lender.serve(3, new LoanRequest.Append(1, 0, bytes)))
                .hasMessage("it has no more room to lend");

        lender.serve(3, new LoanRequest.Delete(1));
        lender.serve(0, new LoanRequest.Delete(1));
        lender.serve(3, new LoanRequest.Append(2, 0, bytes));
    }

    @Test
    void aMirroredFileOutlastsALenderThatRestartsWhileItIsWritten() throws IOException {
        disks.getFirst().capacity = 0;
        Spill spill = spill(2);
        write(spill, MEGABYTE);

        restart(1);
        write(spill, MEGABYTE);

        assertAllIsRead(spill);
    }

    @Test
    void whatOnlyThatLenderHadIsAnErrorAndTheRestIsKept() throws IOException {
        disks.getFirst().capacity = 0;
        Spill spill = spill(1);
        write(spill, MEGABYTE);
        List<Spill.Block> lost = List.copyOf(blocks);
        blocks.clear();
        written.clear();

        restart(1);
        write(spill, MEGABYTE);

        assertAllIsRead(spill);
        for (Spill.Block block : lost) {
            assertThatThrownBy(() -> spill.readAll(List.of(block))).hasMessage("a borrowed file is gone");
        }
    }

    /** As when a lender is paused, or only its replies are cut off. */
    @Test
    void aWriteThatIsTakenThoughItsReplyIsLostChangesNothing() throws IOException {
        disks.getFirst().capacity = 0;
        Spill spill = spill(1);
        write(spill, MEGABYTE);

        disks.get(1).losesReplies = true;
        write(spill, MEGABYTE / 2);
        disks.get(1).losesReplies = false;
        now += 2 * SECOND;
        write(spill, 6 * MEGABYTE);

        assertAllIsRead(spill);
        spill.close();
        assertThat(disks).allMatch(disk -> disk.files.isEmpty());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMirroredFileOutlastsDamageToAnyOneDisk(boolean ownIsFull) throws IOException {
        disks.getFirst().capacity = ownIsFull ? 0 : 8 * MEGABYTE;
        Spill spill = spill(2);
        write(spill, 3 * MEGABYTE);

        for (Disk disk : disks) {
            disk.isDamaged = true;
            assertAllIsRead(spill);
            disk.isDamaged = false;
        }
    }

    @Test
    void damageToEveryCopyIsAnError() throws IOException {
        Spill spill = spill(2);
        write(spill, MEGABYTE);
        disks.forEach(disk -> disk.isDamaged = true);

        assertThatThrownBy(() -> spill.readAll(blocks)).hasMessage("a block is damaged");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatALenderHasYetToTakeCanBeReadWhateverItSays(boolean takesIt) throws IOException {
        disks.getFirst().capacity = 0;
        late = new CompletableFuture<>();
        Spill spill = spill(1);
        write(spill, MEGABYTE);
        assertAllIsRead(spill);

        disks.get(1).capacity = takesIt ? 8 * MEGABYTE : 0;
        late.complete(null);
        write(spill, MEGABYTE);

        assertAllIsRead(spill);
    }

    @Test
    void aMirrorIsNotNeeded() throws IOException {
        disks.subList(1, 4).forEach(disk -> disk.capacity = 0);
        Spill spill = spill(2);
        write(spill, MEGABYTE);

        assertAllIsRead(spill);
    }

    @Test
    void aSlowLenderIsLeftForAnother() throws IOException {
        disks.get(1).nanosPerRequest = SECOND / 10;
        Spill spill = spill(2);
        write(spill, 3 * MEGABYTE);
        write(spill(2), MEGABYTE);

        assertThat(now).isLessThan(SECOND / 2);
    }

    @Test
    void aFileKeepsItsMirrorInFewPiecesThoughAllLendersAreSlow() throws IOException {
        disks.forEach(disk -> disk.nanosPerRequest = SECOND);
        Spill spill = spill(2);
        write(spill, 3 * MEGABYTE);
        disks.getFirst().isDamaged = true;

        assertThat(files).isLessThan(blocks.size() / 4);
        assertAllIsRead(spill);
    }

    @Test
    void aSilentLenderIsNotAskedAgainForEachBlock() throws IOException {
        disks.getFirst().capacity = 0;
        Spill spill = spill(2);
        write(spill, 3 * MEGABYTE);
        disks.get(1).nanosPerRequest = 20 * SECOND;
        disks.get(1).isSilent = true;

        for (int index = 0; index < blocks.size(); index++) {
            assertThat(spill.readAll(List.of(blocks.get(index))).getFirst()).isEqualTo(written.get(index));
        }

        assertThat(now).isEqualTo(20 * SECOND);
    }

    @Test
    void aReaderThatIsCancelledDoesNotWaitForItsLender() throws IOException {
        disks.getFirst().capacity = 0;
        Spill spill = spill(2);
        write(spill, MEGABYTE);
        readsHang = true;

        assertThatThrownBy(() -> Cancellation.call(Cancellation.when(() -> true), () -> spill.readAll(blocks)))
                .isInstanceOfSatisfying(
                        SqlException.class, error -> assertThat(error.state()).isEqualTo(SqlState.CANCELLED));

        readsHang = false;
        assertAllIsRead(spill);
    }

    /** What a lender has failed to take stays in memory for as long as its file does. */
    @Test
    void manyFilesKeepLittleInMemoryThoughTheirLenderFails() throws IOException {
        List<SpillFile> borrowed =
                Stream.generate(() -> newFileOn(1)).limit(100).toList();
        for (SpillFile file : borrowed) {
            file.append(new byte[1]);
        }
        disks.get(1).isSilent = true;

        long taken = 0;
        for (SpillFile file : borrowed) {
            try {
                file.append(new byte[MEGABYTE]);
                taken += MEGABYTE;
            } catch (IOException _) {
                // Its writer goes on on another disk.
            }
        }

        assertThat(taken).isEqualTo(BorrowedFile.MOST_UNSAVED_BYTES_OF_ALL);
        borrowed.forEach(SpillFile::delete);
        assertThat(unsaved).hasValue(0);
    }

    @Test
    void aFileThatIsNotRenewedIsDeleted() throws IOException {
        DiskLender lender = lenders.get(1);
        lender.serve(0, new LoanRequest.Append(1, 0, new byte[1]));
        lender.serve(2, new LoanRequest.Append(1, 0, new byte[2]));

        for (int times = 0; times <= DiskLender.LEASE; times++) {
            lender.serve(2, new LoanRequest.Renew(1));
            lender.age();
        }

        assertThat(disks.get(1).files).singleElement().matches(file -> file.bytes.length == 2);
    }

    @Override
    public List<Integer> candidates(boolean forSpare) {
        return IntStream.range(0, disks.size())
                .boxed()
                .sorted(Comparator.comparing(slow::contains))
                .toList();
    }

    @Override
    public SpillFile newFileOn(int node) {
        return node == 0
                ? disks.getFirst().newFile()
                : new BorrowedFile(files++, unsaved, new BorrowedFile.Line() {
                    @Override
                    public CompletableFuture<byte[]> ask(LoanRequest request) {
                        return request instanceof LoanRequest.Append append && append.position() > 0 && late != null
                                ? late.thenCompose(_ -> serve(node, request))
                                : serve(node, request);
                    }

                    @Override
                    public void hangUp(LoanRequest.Delete last) {
                        serve(node, last);
                    }
                });
    }

    @Override
    public void keptWaiting(int node) {
        shunned.add(node);
    }

    @Override
    public boolean mayKeepWaiting(int node) {
        return shunned.contains(node);
    }

    @Override
    public void wasSlow(int node) {
        slow.add(node);
    }

    @Override
    public long nanos() {
        return now;
    }

    private CompletableFuture<byte[]> serve(int node, LoanRequest request) {
        if (readsHang && request instanceof LoanRequest.Read) {
            return new CompletableFuture<>();
        }
        now += disks.get(node).nanosPerRequest;
        if (disks.get(node).isSilent) {
            return CompletableFuture.failedFuture(new IOException("no answer"));
        }
        try {
            byte[] reply = lenders.get(node).serve(0, LoanRequest.CODEC.decode(LoanRequest.CODEC.encode(request)));
            if (disks.get(node).losesReplies) {
                throw new IOException("no answer");
            }
            return CompletableFuture.completedFuture(reply);
        } catch (IOException failure) {
            return CompletableFuture.failedFuture(failure);
        }
    }

    private void restart(int node) {
        disks.get(node).files.clear();
        lenders.set(node, new DiskLender(disks.get(node)::newFile));
    }

    private Spill spill(int copies) {
        return new Spill(new MemoryBudget(MEGABYTE).spillingTo(() -> new SpreadFile(this, copies), MEGABYTE));
    }

    /** Blocks that are sent together, alone, and in parts. */
    private void write(Spill spill, int bytes) throws IOException {
        for (int total = 0; total < bytes; total += written.getLast().length) {
            byte[] block =
                    new byte[written.size() == 5 ? MEGABYTE + 7 : 1 + random.nextInt(1 << random.nextInt(8, 19))];
            random.nextBytes(block);
            blocks.add(spill.write(block));
            written.add(block);
        }
    }

    private void assertAllIsRead(Spill spill) throws IOException {
        assertThat(Arrays.deepEquals(spill.readAll(blocks).toArray(), written.toArray()))
                .isTrue();
    }

    private static final class Disk {
        final List<File> files = new ArrayList<>();
        long capacity = 8 * MEGABYTE;
        long nanosPerRequest;
        boolean isDamaged;
        boolean isSilent;
        boolean losesReplies;

        long roomBytes() {
            return capacity
                    - files.stream().mapToLong(file -> file.bytes.length).sum();
        }

        SpillFile newFile() {
            files.add(new File());
            return files.getLast();
        }

        final class File implements SpillFile {
            byte[] bytes = {};

            @Override
            public long append(byte[] more) throws IOException {
                if (more.length > roomBytes()) {
                    throw new IOException("the disk is full");
                }
                int position = bytes.length;
                bytes = Arrays.copyOf(bytes, position + more.length);
                System.arraycopy(more, 0, bytes, position, more.length);
                return position;
            }

            @Override
            public byte[] read(long position, int length) {
                return isDamaged
                        ? new byte[length]
                        : Arrays.copyOfRange(bytes, (int) position, (int) position + length);
            }

            @Override
            public long roomBytes() {
                return Disk.this.roomBytes();
            }

            @Override
            public void delete() {
                files.remove(this);
            }
        }
    }
}
