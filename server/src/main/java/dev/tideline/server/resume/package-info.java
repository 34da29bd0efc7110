/** What lets a read run again elsewhere: its ticket, and the rows that its client has already. Nodes and clients share it. */
package dev.tideline.server.resume;
