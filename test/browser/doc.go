// Package browser tests the web page in headless Chromium. It is a module of its
// own to keep the browser driver out of the binary's dependencies.
// SHARDLOG_CHROMIUM names the browser, and SHARDLOG_SCREENSHOTS a folder for pictures.
package browser
