<configuration>
  <appender name="console" class="ch.qos.logback.core.ConsoleAppender">
    <target>System.err</target>
    <encoder>
      <pattern>%d{yyyy-MM-dd HH:mm:ss.SSS} %-5level [%thread] %logger{0}: %msg%n</pattern>
    </encoder>
  </appender>
  <!--
    tideline.log=DEBUG logs each query on its workers, and the scheduler's decisions with their reasons. Off because it
    writes lines for every query, which quote its text. Turn it on to find out why a query was slow, as in
    journal/decisions/coordination/a-budget-for-false-alarms.md. Neither its gain nor its cost was measured.
  -->
  <logger name="dev.tideline" level="${tideline.log:-INFO}"/>
  <!--
    tideline.queryLog=DEBUG logs every query on its gateway alone. Off for the same reasons. Turn it on to keep a record
    of what was asked. Nothing was measured, and no journal entry covers it: see docs/operate/operations.md.
  -->
  <logger name="dev.tideline.server.system.QueryLog" level="${tideline.queryLog:-${tideline.log:-INFO}}"/>
  <!--
    tideline.timeline=TRACE logs when each node worked on each query, and what it waited for, so that
    ./tideline bench where can say where the time goes. Off because every node writes a line for every job. Turn it on for a
    benchmark, as in journal/decisions/testing/where-the-time-goes.md.
  -->
  <logger name="dev.tideline.dataflow.measure.TimelineLog" level="${tideline.timeline:-INFO}"/>
  <!-- Kafka's client warns of every attempt to connect. A source tells of its trouble itself, once. -->
  <logger name="org.apache.kafka" level="${tideline.kafkaLog:-OFF}"/>
  <root level="WARN">
    <appender-ref ref="console"/>
  </root>
</configuration>
