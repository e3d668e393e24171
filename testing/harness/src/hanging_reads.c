/* Preloaded into a node: pread, by which tables are read, waits for as long as the file $HANG_READS exists. */
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread(int fd, void *buffer, size_t count, off_t offset) {
    while (access(getenv("HANG_READS"), F_OK) == 0) usleep(10000);
    return syscall(SYS_pread64, fd, buffer, count, offset);
}
