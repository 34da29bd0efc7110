package dev.tideline.dataflow.schedule;

import dev.tideline.columns.SqlException;
import dev.tideline.dataflow.health.NodeHealth;
import dev.tideline.dataflow.host.Host;
import dev.tideline.dataflow.host.Tempo;
import dev.tideline.dataflow.protocol.Counts;
import dev.tideline.dataflow.protocol.Job;
import dev.tideline.dataflow.protocol.JobId;
import dev.tideline.dataflow.protocol.Message;
import dev.tideline.dataflow.protocol.NodeLoad;
import dev.tideline.dataflow.protocol.Outbox;
import dev.tideline.dataflow.protocol.OutputSpec;
import dev.tideline.dataflow.protocol.PackedWork;
import dev.tideline.dataflow.protocol.QueryId;
import dev.tideline.dataflow.protocol.Setback;
import dev.tideline.dataflow.protocol.TaskOutput;
import dev.tideline.dataflow.roster.SplitQueue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What the parts of one {@link Scheduler} have in common. */
record ScheduledJob(JobRegistry registry, JobId id, Job job, Attempts attempts, RangeAffinity affinity, Backlog backlog, AwakeClock clock, StageScheduler.Client client) {}
