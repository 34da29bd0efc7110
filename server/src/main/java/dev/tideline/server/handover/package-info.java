/** Runs a read on another node when its gateway is slow, and moves it again when that node slows or dies. */
package dev.tideline.server.handover;
